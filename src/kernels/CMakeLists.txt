add_halograph_module(kernels halograph_common PkgConfig::highway)
