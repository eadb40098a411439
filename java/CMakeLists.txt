# Builds <build>/java/kestrel.jar. It calls libkestrel-c through JNA, so it has no native code of its own.
find_package(Java 17 QUIET COMPONENTS Development)
include(UseJava)
find_jar(JNA jna)
if(NOT Java_FOUND OR NOT JNA)
  return()  # `make` needs no JDK. `make package` installs one.
endif()
file(GLOB sources CONFIGURE_DEPENDS kestrel/*.java)
set(CMAKE_JAVA_COMPILE_FLAGS -Xlint:all,-path -Werror)
file(CONFIGURE OUTPUT manifest.txt CONTENT "Class-Path: ${JNA}\n")
add_jar(kestrel_java ${sources} INCLUDE_JARS ${JNA} MANIFEST ${CMAKE_CURRENT_BINARY_DIR}/manifest.txt OUTPUT_NAME kestrel)
add_dependencies(programs kestrel_java)
