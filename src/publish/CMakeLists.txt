kestrel_part(publish LINKS kestrel_record kestrel_store PACKAGES openssl)
target_compile_definitions(kestrel_publish PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
