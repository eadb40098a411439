kestrel_part(changeover LINKS kestrel_sharing PACKAGES spdlog)
