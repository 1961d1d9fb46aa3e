# Functions shared by the programs that format rig reports.

def to_number: if . == "Infinity" then infinite else . end;
def to_millis: if . == null then null else to_number / 1000 end;
def format_row: "| " + join(" | ") + " |";
