# `cmake --install` and the Debian package. Build the package with scripts/package.sh.
include(GNUInstallDirs)

install(TARGETS halograph)
install(FILES README.md CHANGELOG.md TYPE DOC OPTIONAL)
install(DIRECTORY docs examples TYPE DOC)
# Debian's Python searches this directory below /usr. For another prefix, add it to PYTHONPATH.
install(DIRECTORY python/src/halograph DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Halograph developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed full-graph training of graph neural networks")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Trains on whole graphs that are too large for one machine, with bounded\nstaleness and replicated checkpoints.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
# dpkg-shlibdeps adds the shared libraries. A coordinator runs etcd as a child process.
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server (>= 3.4)")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ca-certificates, python3 (>= 3.11), python3-numpy")
set(CPACK_STRIP_FILES ON)
include(CPack)
