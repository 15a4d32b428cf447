# `cmake --build build --target package` leaves build/fablock_VERSION_ARCHITECTURE.deb.
math(EXPR next_minor "${Python_VERSION_MINOR} + 1")

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
# The project has no address of its own, so whoever publishes a package sets one.
set(CPACK_PACKAGE_CONTACT "The fablock project <fablock@example.org>" CACHE STRING "The Maintainer of the Debian package")
set(CPACK_PACKAGE_DESCRIPTION "The C++ and C library, the Python module,\nthe fablock command and its word server.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION devel)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "libboost-context-dev, libssl-dev, libstdc++-dev, python3 (>= 3.${Python_VERSION_MINOR}), python3 (<< 3.${next_minor})")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm)
set(CPACK_PRE_BUILD_SCRIPTS ${PROJECT_SOURCE_DIR}/cmake/debian_staging.cmake)
include(CPack)
