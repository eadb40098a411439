kestrel_part(status LINKS kestrel_peers kestrel_http PACKAGES prometheus-cpp-core)
