# These make hundreds of simulations, each on one real thread: slow under ThreadSanitizer, with nothing to find.
if(NOT FABLOCK_SANITIZE MATCHES thread)
  fablock_tests(backup_tests fablock_sim)
endif()
