add_halograph_module(net halograph_common Boost::headers OpenSSL::SSL)
