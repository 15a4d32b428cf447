# It has its own program, since it replaces operator new. It makes thousands of simulations, which take too long
# under a sanitizer.
if(NOT FABLOCK_SANITIZE)
  fablock_tests(calls_tests fablock_sim fablock_server)
endif()
