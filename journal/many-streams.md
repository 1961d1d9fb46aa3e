# 20,000 streams
