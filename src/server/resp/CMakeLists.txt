kestrel_part(resp LINKS kestrel_http kestrel_loads kestrel_os kestrel_publishers kestrel_store PACKAGES openssl libxxhash spdlog)
target_compile_definitions(kestrel_resp PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
