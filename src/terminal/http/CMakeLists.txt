kestrel_part(gateway LINKS kestrel_forms kestrel_proposer kestrel_http kestrel_inbox PACKAGES prometheus-cpp-core libsodium
             TEST_LINKS kestrel_broadcast kestrel_store)

# The traders' page is compiled in, so that the program needs no files beside it.
file(GLOB web_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
list(FILTER web_files INCLUDE REGEX "\\.(html|css|js)$")
kestrel_embed(kestrel_gateway web_files.inc ${web_files})
