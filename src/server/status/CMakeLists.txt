kestrel_part(status LINKS kestrel_config PACKAGES cpp-httplib prometheus-cpp-core)
