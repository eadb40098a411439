kestrel_part(status LINKS kestrel_peers PACKAGES cpp-httplib prometheus-cpp-core)
