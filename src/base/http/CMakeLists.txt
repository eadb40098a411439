find_package(Boost 1.81 REQUIRED CONFIG COMPONENTS url)
kestrel_part(http LINKS kestrel_config Boost::url PACKAGES openssl)
