kestrel_part(files LINKS kestrel_wire)
target_compile_definitions(kestrel_files PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
