find_package(tomlplusplus REQUIRED)

add_halograph_module(cli halograph_worker halograph_coordinator CLI11::CLI11 tomlplusplus::tomlplusplus)

add_executable(halograph main.cc)
# Nothing refers to the objects that register commands, so the linker would drop them.
target_link_libraries(halograph PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,halograph_cli>")
