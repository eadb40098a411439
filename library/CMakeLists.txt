# The terminal library as others use it: libkestrel.so, its headers, a CMake package and a pkg-config file.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(kestrel_library SHARED $<TARGET_OBJECTS:kestrel_runtime>)
add_library(kestrel::kestrel ALIAS kestrel_library)
target_link_libraries(kestrel_library PRIVATE kestrel_runtime)
target_link_options(kestrel_library PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_features(kestrel_library PUBLIC cxx_std_20)
target_include_directories(kestrel_library PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
set_target_properties(kestrel_library PROPERTIES
  OUTPUT_NAME kestrel EXPORT_NAME kestrel VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/kestrel)
# The pkg-config file finds the prefix from its own place, so that an installed tree can be moved.
file(RELATIVE_PATH way_to_prefix /prefix/${CMAKE_INSTALL_LIBDIR}/pkgconfig /prefix)
configure_file(kestrel.pc.in kestrel.pc @ONLY)
write_basic_package_version_file(kestrel-config-version.cmake COMPATIBILITY SameMinorVersion)

install(TARGETS kestrel_library EXPORT kestrel COMPONENT development INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/kestrel TYPE INCLUDE COMPONENT development)
install(EXPORT kestrel NAMESPACE kestrel:: FILE kestrel-config.cmake DESTINATION ${package_folder} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/kestrel-config-version.cmake DESTINATION ${package_folder} COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/kestrel.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT development)
