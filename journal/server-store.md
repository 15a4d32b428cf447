# The store of a word server
