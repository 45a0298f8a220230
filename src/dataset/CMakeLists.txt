add_halograph_module(dataset halograph_common CURL::libcurl ${BOOST_IOSTREAMS_LIBRARY} ZLIB::ZLIB
                     PkgConfig::libzip ${METIS_LIBRARY} ${UNISTRING_LIBRARY})
