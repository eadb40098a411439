kestrel_part(node LINKS kestrel_engine kestrel_status PACKAGES spdlog)
