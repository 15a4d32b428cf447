# Sources
