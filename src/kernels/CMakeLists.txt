add_halograph_module(kernels halograph_common PkgConfig::highway)
# Processors without AVX2 use Highway's portable target.
target_compile_definitions(halograph_kernels PRIVATE "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4)")
# Honors `#pragma omp simd` without linking an OpenMP runtime.
target_compile_options(halograph_kernels PRIVATE -fopenmp-simd)
if(HALOGRAPH_SANITIZERS)
  # With these checks, one file of unrolled kernels takes over ten minutes to compile.
  target_compile_options(halograph_kernels PRIVATE -fno-sanitize=undefined -fno-sanitize-address-use-after-scope)
endif()
