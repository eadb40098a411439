# The terminal library as others use it: libkestrel.so, libkestrel-c.so, headers, a CMake package and pkg-config files.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# Programs compile in the layout of the public structs. So every symbol's version is a digest of the headers, less
# their comments and spacing, and the loader refuses a program built with other headers even if the soname is the same.
file(GLOB headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/kestrel/*.h)
list(FILTER headers EXCLUDE REGEX "/kestrel\\.h$")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${headers})
set(declarations "")
foreach(header IN LISTS headers)
  file(READ ${header} text)
  string(REGEX REPLACE "//[^\n]*|[ \r\n]+" "" text "${text}")
  string(APPEND declarations "${text}")
endforeach()
string(SHA256 headers_digest "${declarations}")
string(SUBSTRING ${headers_digest} 0 12 headers_digest)
set(exports ${CMAKE_CURRENT_BINARY_DIR}/exports.map)
configure_file(exports.map.in ${exports} @ONLY)

add_library(kestrel_library SHARED $<TARGET_OBJECTS:kestrel_types> $<TARGET_OBJECTS:kestrel_runtime>
  $<TARGET_OBJECTS:kestrel_sharing> $<FILTER:$<TARGET_OBJECTS:kestrel_bindings>,INCLUDE,portfolio_valuer>)
add_library(kestrel::kestrel ALIAS kestrel_library)
target_link_libraries(kestrel_library PRIVATE kestrel_bindings)
target_link_options(kestrel_library PRIVATE -Wl,--version-script=${exports})
target_compile_features(kestrel_library PUBLIC cxx_std_20)
target_include_directories(kestrel_library PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
set_target_properties(kestrel_library PROPERTIES
  OUTPUT_NAME kestrel EXPORT_NAME kestrel LINK_DEPENDS ${exports}
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

# The C interface is stable, so it has a soname that outlasts releases, and holds all that it needs.
set(c_exports ${CMAKE_CURRENT_SOURCE_DIR}/c_exports.map)
add_library(kestrel_c_library SHARED $<TARGET_OBJECTS:kestrel_bindings>)
add_library(kestrel::c ALIAS kestrel_c_library)
target_link_libraries(kestrel_c_library PRIVATE kestrel_bindings)
target_link_options(kestrel_c_library PRIVATE -Wl,--version-script=${c_exports})
target_include_directories(kestrel_c_library PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
set_target_properties(kestrel_c_library PROPERTIES
  OUTPUT_NAME kestrel-c EXPORT_NAME c LINK_DEPENDS ${c_exports} SOVERSION 1)

# A watch's read runs through the functions that are marked hot. Keeping them together spares it misses of the TLB.
foreach(library kestrel_library kestrel_c_library)
  target_link_options(${library} PRIVATE -Wl,-z,keep-text-section-prefix)
endforeach()

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/kestrel)
# The pkg-config file finds the prefix from its own place, so that an installed tree can be moved.
file(RELATIVE_PATH way_to_prefix /prefix/${CMAKE_INSTALL_LIBDIR}/pkgconfig /prefix)
configure_file(kestrel.pc.in kestrel.pc @ONLY)
configure_file(kestrel-c.pc.in kestrel-c.pc @ONLY)
write_basic_package_version_file(kestrel-config-version.cmake COMPATIBILITY SameMinorVersion)

install(TARGETS kestrel_library kestrel_c_library EXPORT kestrel COMPONENT development
  INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/kestrel TYPE INCLUDE COMPONENT development)
install(EXPORT kestrel NAMESPACE kestrel:: FILE kestrel-config.cmake DESTINATION ${package_folder} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/kestrel-config-version.cmake DESTINATION ${package_folder} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/kestrel.pc ${CMAKE_CURRENT_BINARY_DIR}/kestrel-c.pc
  DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT development)
