kestrel_part(files LINKS kestrel_wire PACKAGES libsodium)
target_compile_definitions(kestrel_files PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
