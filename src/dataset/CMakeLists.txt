add_halograph_module(dataset halograph_common CURL::libcurl ZLIB::ZLIB PkgConfig::libzip ${METIS_LIBRARY}
                     ${UNISTRING_LIBRARY})
