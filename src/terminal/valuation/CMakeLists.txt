kestrel_part(valuation LINKS kestrel_csv kestrel_sharing PACKAGES tomlplusplus libxxhash
             TEST_LINKS kestrel_broadcast kestrel_store)

# The shipped layouts are compiled in, so that the program and the libraries all read a file alike.
file(GLOB layouts CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/layouts/*.toml)
kestrel_embed(kestrel_valuation shipped_layouts.inc ${layouts})
