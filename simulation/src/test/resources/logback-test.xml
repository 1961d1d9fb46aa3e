<configuration>
  <!-- SimulationLog adds an appender when the property simulation.log names a level. -->
  <root level="OFF"/>
</configuration>
