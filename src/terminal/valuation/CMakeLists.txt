kestrel_part(valuation LINKS kestrel_csv kestrel_sharing PACKAGES tomlplusplus libxxhash
             TEST_LINKS kestrel_broadcast kestrel_store)

# The program looks for the shipped layouts in ../share/kestrel/layouts, and in a build tree beside itself.
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/layouts ${PROJECT_BINARY_DIR}/layouts SYMBOLIC)
